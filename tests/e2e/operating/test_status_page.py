"""The status page, in a real browser."""

import json
import os
import shutil

import pytest
from harness import fetch, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

OFFLINE = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --no-proxy-server"
)


@pytest.fixture
def browser(tmp_path_factory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in OFFLINE.split():
        options.add_argument(argument)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.add_argument(f"--user-data-dir={tmp_path_factory.mktemp('chromium')}")
    options.add_argument("--window-size=1300,700")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def each(browser, selector, expression="element.innerText"):
    """Reads all matches in one step, since the page keeps redrawing."""
    script = f"return [...document.querySelectorAll(arguments[0])].map(element => {expression})"
    return browser.execute_script(script, selector)


def test_the_page_asks_for_the_password(browser, start_cluster, tmp_path):
    (tmp_path / "password").write_text("sesame")
    options = {"password_file": tmp_path / "password", "client_options": {"password": "sesame"}}
    [node] = start_cluster(1, **options).nodes
    browser.get(node.url.replace("//", "//default:sesame@"))
    wait_until(lambda: each(browser, "#summary") == ["Healthy: 1 node"])


def test_the_timeline_follows_checkpoints_and_pins(browser, steady_cluster):
    node = steady_cluster.follower()
    node.call("PUT", "secret-key", "secret-value")
    browser.get(node.url)
    wait_until(lambda: each(browser, "#summary") == ["Healthy: 3 nodes"])
    assert each(browser, "#nodes td:first-child") == [
        f"{member.name}\n{member.address}" for member in steady_cluster.nodes
    ]
    assert len(each(browser, "#nodes .leader")) == 1
    assert "in tables and blobs" in each(browser, "#overview")[0]
    wait_until(lambda: node.call("GET", "secret-key") and "p99" in each(browser, "#nodes")[0])

    def widths(selector):
        return each(browser, selector, "element.getBoundingClientRect().width")

    wait_until(lambda: min(widths("#nodes .ingest")) > 0)
    node.call("PIN", "LATEST", 600)
    steady_cluster.checkpoint()
    wait_until(lambda: len(widths("#nodes .pin")) == 3 and min(widths("#nodes .checkpoint")) > 0)
    assert each(browser, "#pin-count") == ["1 pin"]

    assert "secret" not in browser.page_source + fetch(node.url + "/status.json")[1]
    loaded = browser.execute_script("return performance.getEntriesByType('resource')")
    assert {resource["name"] for resource in loaded} == {node.url + "/status.json"}
    assert browser.get_log("browser") == []


def test_the_page_says_when_its_node_is_gone_and_recovers(browser, start_cluster):
    node = start_cluster(1).nodes[0]
    browser.get(node.url)
    wait_until(lambda: each(browser, "#summary") == ["Healthy: 1 node"])
    node.kill()
    wait_until(lambda: "does not answer" in each(browser, "#summary")[0])
    node.start()
    wait_until(lambda: each(browser, "#summary") == ["Healthy: 1 node"])


def test_names_stay_text(browser, shared_cluster):
    node, markup = shared_cluster.nodes[0], "<b>bold</b>"
    browser.get(node.url)
    report = json.loads(fetch(node.url + "/status.json")[1])
    report["nodes"] = [{"name": markup, "address": markup, "error": markup}]
    drawn = "draw(arguments[0]); return [nodes.textContent, nodes.querySelector('b')]"
    assert browser.execute_script(drawn, report) == [markup * 3, None]
