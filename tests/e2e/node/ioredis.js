// Usage: node ioredis.js PORT PREFIX
import assert from "node:assert/strict";
import Redis from "ioredis";

const [port, key] = process.argv.slice(2);
const db = new Redis(Number(port), "127.0.0.1");

assert.equal(await db.set(`${key}a`, "1", "NX"), "OK");
assert.equal(await db.set(`${key}a`, "2", "NX"), null);
assert.deepEqual(await db.multi().incr(`${key}a`).set(`${key}b`, "x").exec(), [
  [null, 2],
  [null, "OK"],
]);

const written = await db.call("PUT", `${key}c`, "v");
assert.deepEqual(await db.call("GETAT", written, `${key}c`), [written, [["v", written]]]);
await assert.rejects(db.call("INSERT", `${key}c`, "v"), /CONFLICT/);

const pages = await db.scanStream({ match: `${key}*`, count: 1 }).toArray();
assert.deepEqual(pages.flat(), [`${key}a`, `${key}b`, `${key}c`]);
await db.quit();
