# What `import` guesses about a CSV file

**The problem.** Six rounds of fixes had each added signs by which a row might be a second header, a total, a comment or part of a printed table.
They took a table of 19 rows in the manual, and three options. Each sign also fitted some real row, and one [dropped a real place](bugs/import-drops-the-code-sum.md).
Two tests were expected to fail for good, since their files were valid CSV.

**The decision.** `import` works out four things: the delimiter, empty rows, a title above the header, and a last row of totals. Any other record is a row, or an error with its line.
The source is 690 lines shorter, and `--headers` and `--decoration` are gone.

| Option | Verdict |
| --- | --- |
| Take `SUM` for data if it is written like the keys around it | One more sign. `Total` among names, and `id` among languages, would be next. |
| The header is line 1, a `--delimiter` option, and no guess at all | The least code. But a spreadsheet's title and semicolons would each need an option, and its row of totals would be stored in silence. |
| Guess only at the top and the bottom of the file | Chosen. A wrong guess there is on a line that the user can see at once, and cannot come a million rows into a load. |

**Checks that stayed.** None of them skips a line. Each stops a file that would otherwise be stored wrongly with exit code 0.

| An error | Otherwise |
| --- | --- |
| A row with all the header's names | Joined files store their header, and swap the values of reordered columns. 0.4.0 skipped an exact copy. |
| Dashes below the header | A Markdown table stores the key `---` |
| A header below a line of its own shape | A file with no header loses every row above `ID,Indonesia` |
| The key column's exact name in the first row, or a delimiter below a header of one column | A title such as `Sorted by,id` is the header. These replace holding back 100 lines to look for a wider one. |
| A quote between tabs that joins whole rows | Two ditto marks swallow the rows between them |

**What it costs.** A subtotal, a comment or a footnote that has all of a row's cells is stored, and so is a second header with other names. A row of totals above a footnote is not the last, so it is stored too.
Printed tables must be saved as CSV.

**`Sum`.** Leaving it out of the labels would store such a total in silence, and taking it in any case would still drop `SUM` from the end of a list under `--totals skip`. So only that one spelling counts.

**Checked** on three samples saved in 170 ways. Each gave the clean result, the cells and columns as typed, or a message with its line.
The parser's cases moved from end-to-end tests to `tests/admin`, where they need no cluster and take under 0.1 s.

## Options in place of guesses

| Need | Decision |
| --- | --- |
| A key of several columns | Joined by `/`. Escaping a `/` in a cell would make keys that nobody can type, and ignoring it could merge two rows, so it is an error, with `--key-separator` as the way out. |
| pandas's unnamed first column | Skipped, with a note, while it holds whole numbers. Labels there may be data, so they stay an error. |
| Another encoding | Named by the user and given to iconv. Nothing is detected, since most bytes are valid in several. |

## The guesses that remain

| In the file | What happens |
| --- | --- |
| A title or notes above the header | Skipped |
| Rows of empty cells, and empty columns with no name | Skipped |
| A first column with no name that holds whole numbers, as pandas writes | Skipped |
| A last row of totals | You choose |
| Blanks around a cell | Trimmed, except inside quotes |
| A line break inside quotes | Kept, as LF. Between tabs or bars it is an error if two of the lines could be whole rows. |
| Too few or too many cells, or an empty key | An error |
| Two columns with one name, or data in a column with none | An error |
| A quote that is never closed, or one inside an unquoted cell | An error. Write `"12"" pipe"`. |
| A row that holds just the names of a header of several columns, in any order, as where files were joined | An error. Import each file by itself. |
| Dashes that underline the header, as Markdown and `psql` print them | An error. Save the table as CSV. |
| Any other row | Data, whatever its key. Remove subtotals, comments and footnotes that have all of a row's cells. |

`import` stops and asks for `--header-line N` if it cannot tell the header from a title or a row:

| When | Example, with `--key id` |
| --- | --- |
| The line just above the header has the same columns | `IN,India`, then `ID,Indonesia` |
| A cell of the first row is exactly the key column's name, as `--key` or the header spells it | `Sorted by,id`, then `id,port` |
| So is a cell in the next nine rows, in a row with no digit, if it is in another column or follows an empty row | `Sorted by,id`, `Date,5 May`, then `id,port` |
| The header has one column, and a row has a delimiter outside quotes | `ID`, then `ref;port` |

### A last row of totals

If the file's last row has the label `Total`, `Totals` or `Grand total` in any case, or `Sum`, as its key or in its first filled cell, `import`
stops there with exit code 2. The first three may have a remark, as in `Total (12 rows)` or `Total: all ports`.

`--totals keep` stores that row, and `--totals skip` leaves it out. Neither changes any other row.
