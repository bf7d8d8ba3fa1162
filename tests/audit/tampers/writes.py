"""Broken promises about writes."""

from itertools import pairwise

from audit import keys
from audit.checker.writes import Outcome, Write
from audit.record import Request
from audit.tampers.forgery import Forgery, breaks, middle

ACKNOWLEDGED, DECLINED = Outcome.ACKNOWLEDGED, Outcome.DECLINED


def _hot(write: Write) -> bool:
    """Every version of such a key is read back."""
    return set(write.effects) <= set(keys.HOT)


@breaks("durable")
def lost_put(f: Forgery) -> None:
    _, put = f.write("PUT", ACKNOWLEDGED, _hot)
    f.erase_version(put.args[1], put.reply)


@breaks("durable")
def lost_increment(f: Forgery) -> None:
    write, increment = f.write("INCRBY", ACKNOWLEDGED)
    f.erase_version(increment.args[1], write.ts or 0)


@breaks("durable")
def lost_plain_deletes(f: Forgery) -> None:
    for request in f.real.answered("HISTORY"):
        commits = f.real.ledger.commits
        f.change(request, reply=[entry for entry in request.reply if entry[0] in commits])


@breaks("durable", "atomic")
def half_a_commit(f: Forgery) -> None:
    write, commit = f.write("COMMIT", ACKNOWLEDGED, lambda write: len(write.effects) > 1)
    f.erase_version(list(write.effects)[-1], commit.reply)


@breaks("nothing-invented")
def value_that_nobody_wrote(f: Forgery) -> None:
    f.drop(f.write("PUT", ACKNOWLEDGED, _hot)[1])


@breaks("nothing-invented")
def deletes_that_nobody_sent(f: Forgery) -> None:
    for request in f.real.answered("GETDEL", "DEL", "UNLINK"):
        f.drop(request)


@breaks("refused-not-applied")
def refused_write_applied(f: Forgery) -> None:
    f.fail(f.write("COMMIT", ACKNOWLEDGED)[1], "NOLEADER")


@breaks("timestamps-rise", "wrong-clock")
def commits_in_the_past(f: Forgery) -> None:
    for put in f.real.answered("PUT"):
        f.change(put, sent=put.received + 5)


@breaks("conditions-hold")
def insert_over_a_present_key(f: Forgery) -> None:
    _, update = f.write("UPDATE", ACKNOWLEDGED)
    f.change(update, args=["INSERT", *update.args[1:]])


@breaks("conditions-hold")
def update_of_a_deleted_key(f: Forgery) -> None:
    _, insert = f.write("INSERT", ACKNOWLEDGED)
    f.change(insert, args=["UPDATE", *insert.args[1:]])


@breaks("conditions-hold")
def write_that_missed_a_newer_one(f: Forgery) -> None:
    _, update = f.write("UPDATE", ACKNOWLEDGED)
    version = f.real.ledger.get(update.args[1], update.reply - 1)[1]
    f.change(update, args=[*update.args[:3], "READAT", str(version - 1)])


@breaks("conflicts-are-real")
def false_conflict(f: Forgery) -> None:
    def one_state(request: Request) -> bool:
        order = f.real.order
        return not f.real.ledger.changes(request.args[1], order.first(request), order.last(request))

    _, insert = f.write("INSERT", DECLINED, lambda w: not w.read_at and one_state(*w.copies))
    f.change(insert, args=["UPDATE", *insert.args[1:]])


@breaks("tokens")
def token_applied_twice(f: Forgery) -> None:
    again = middle(acks[1] for w in f.real.writes if len(acks := w.told(ACKNOWLEDGED)) > 1)
    f.change(again, reply=again.reply + 1)


@breaks("tokens")
def token_forgotten(f: Forgery) -> None:
    pairs = (pair for write in f.real.writes for pair in pairwise(write.told(ACKNOWLEDGED)))
    f.fail(middle(second for first, second in pairs if first.received < second.sent), "CONFLICT")


@breaks("token-reuse")
def token_spent_twice(f: Forgery) -> None:
    put = f.write("PUT", Outcome.REFUSED, lambda w: next(iter(w.copies)).error == "ERR")[1]
    f.change(put, reply=f.real.ledger.timestamps[-1] + 1)


@breaks("failed-watch")
def exec_commits_unguarded(f: Forgery) -> None:
    (copy,) = middle(write for write in f.real.writes if write.failed_watch).copies
    f.change(copy, reply=["OK"])


@breaks("failed-watch")
def exec_gives_nil_and_commits(f: Forgery) -> None:
    ((key, value),) = middle(write for write in f.real.writes if write.failed_watch).effects.items()
    history = middle(r for r in f.real.answered("HISTORY") if r.args[1] == key)
    f.change(history, reply=[[1, value]])
