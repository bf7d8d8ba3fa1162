# `import` dropped rows that resembled the header, and stored decoration as keys

State: fixed

Cost: some files that used to pass now stop with a message, and need one option. Importing a million rows takes the same CPU time, about 1 s.

With `--key id`, the lines `id`, `IN`, `ID`, `IE` lost Indonesia, with exit code 0. Under `id,country,port,kind`, the row
`2,ID,Jakarta,Port` stopped the import, and no option let it through. A Markdown table's `|---|---|` became the key `---`.

**Cause.** [An earlier fix](csv-wrong-header.md) matched each row against the header in any case and any column, and acted on the
match without a word. Reading the rest of the parser for such guesses found two more, which printed only "What is above it was
skipped". A file with no header lost every row down to the first cell `ID`. A list of keys was dropped whole if a wider header followed.

**Fix.** Each record now has one of three ends.

| The record | Its end |
| --- | --- |
| Empty, a title, an exact copy of a header of several columns, or the fence that closes a code block | Skipped. Standard error names the line, unless it is empty. |
| Could be data, and could be a header, a total or decoration | Exit code 2, with the line and the option that settles it |
| Anything else | A row, or an error if it does not fit the header |

The search for the header and the tests of resemblance moved to files of their own. No such test drops a row any more.

| Option | Why not |
| --- | --- |
| Line 1 is the header, and all else is data | It has no guess, but joined files would store their header as a row, and swap the values of reordered columns, in silence |
| Import a row in doubt, and warn | The wrong rows would be committed, and a script reads only the exit code |
| Stop at every copy of the header too | A row whose every cell is its column's exact name is in no real doubt, and `cat *.csv` is common |

**What the first fix missed.** A model-made test with other files still had decoration stored as keys, with exit code 0. Each kind now stops, and names `--decoration`.

| Stored as a key | The rule now |
| --- | --- |
| Any text after the closing fence | Its place puts it in doubt, whatever it says. Another fence ends that, so `--decoration skip` keeps the rows of a second block. |
| `…,…`, or a lone Ctrl-Z, form feed or no-break space | They count as strokes of a rule |
| `## Section`, `-- note` | They count as comments |
| `(1 row(s) affected)`, `1 record(s) selected.`, `Time: 0.412 ms` | They count as an SQL shell's last lines |
| `**Total**,3` | A total's label between asterisks is decoration. Any other bold key is data. |
| `Total (2),3`, `East Total,3` | A label may have a remark, or end as a spreadsheet's subtotal does. `Total Recall` and `total:7` are data. |
| `Page 2`, or a footer such as `Source: the port,,` | A page's number is decoration. So are words alone in a row of several columns, unless an earlier key had a blank. |
| The real header, below a title such as `ID,456` | A row stops, and names `--header-line`, if its key is exactly `--key`, or if it names the key column and holds no number while the header does. |

The closing fence is now skipped under `--decoration keep` too. Otherwise it would fail as a short row, and no option would let in the rows after it.
One wider rule, such as "a key with a blank or with no letter or digit", would have caught most of these, and stopped at `New York` or `€`.

**What cannot be known.** `id,Indonesian` under `id,name` is, byte for byte, both a row and the header of another table, so it
stops. The same is true of `ID,Indonesia`, and of any other row. The line is drawn at the exact name, unless
[there is another sign](import-stores-words-as-keys.md). In a file of one column, free text such as `See below` can be a key.

**Other ways to save a file.** Three samples were saved in 131 ways. None lost a row or gained one. Each gave the clean result, the
cells and columns as typed, or a message with its line.

**Tests.** `test_a_row_is_not_lost_for_resembling_the_header`, `test_a_line_that_may_not_be_data_is_for_the_user_to_settle` and
`test_whatever_is_skipped_is_reported` in `tests/e2e/transfer/test_import_export.py`. Release 0.2.0 fails 18 of their first 20 cases.
`test_keys_that_only_start_like_decoration_are_data` keeps the rules narrow.
Neither parser had been fuzzed. The target `csv` also writes its input as a table, and demands every row back or an error. The target
`json_lines` also sends its input through an export and an import. Five minutes of each, with 124,000 and 569,000 inputs, found no fault.
