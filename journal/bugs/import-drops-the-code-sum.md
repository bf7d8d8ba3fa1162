# `import --totals skip` dropped the place whose code is `SUM`

State: fixed

Cost: a subtotal in the middle of a file is now stored as a row

**Found by** a model-made test that imported public lists of places.

**How it showed.** The lists of 16 of UN/LOCODE's 249 countries stopped at the code `SUM`, and so did a list of airports.
The message offered `--totals skip` first. With that, `import` left the place out and exited with 0.

**Cause.** Any row whose key was a word such as `sum`, in any case and anywhere in the file, counted as a row of totals.

**Fix.** Only the last row can be one. A row with such a label is held until the next record shows that it is data. `SUM` in capitals is no label even there,
and the message offers `keep` first. [The other guesses](../csv-guesses.md) went too.

**Tests.** `Csv.ARowInTheMiddleIsDataWhateverItsKey` in `tests/admin`, and `test_only_the_last_row_may_be_one_of_totals` in
`tests/e2e/transfer/test_import_export.py`, which fails on 0.4.0.
