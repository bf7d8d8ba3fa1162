# `import` took a title for the header if `--key` was in another case

State: fixed where the real header is within ten rows, and spells the name alike

Cost: with `--key id`, a file whose header has `ID`, and whose first row has a cell `ID`, needs `--header-line 1`, as it did with `--key ID`

**Found by** a [model-made review](../review-of-the-loss-fixes.md), which gave the same files to 0.4.0 and to the shorter importer.

**How it showed.** With `--key id`, a file that began with the lines `Sorted by,ID` and `ID,port` was stored under its ports, with exit code 0. Release 0.4.0 had stopped.

**Cause.** The header is found in any case, but the doubt about the first row looked only for the spelling of `--key`.

**Fix.** It looks for the header's spelling too.

The same review had two files with more notes between the two lines, which 0.4.0 also stopped at. So the doubt now covers ten rows. Past the first, a row must have no digit,
and hold the name in another column or follow an empty row. Without that last condition a list of languages stopped at `id,Indonesian`.

**What is left.** Such notes still pass for the table if the real header has a digit, or comes straight after them with the key in the same column. That follows from
[taking every row in the middle for data](../csv-guesses.md). `--header-line N` avoids it.

**Test.** `Csv.AsksForTheHeadersLineIfTwoLinesCouldBeIt` in `tests/admin`.
