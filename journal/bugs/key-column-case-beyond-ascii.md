# `import` found the key column in any case only in ASCII

State: fixed

A model-made test of everyday use gave `--key référence` for the header `RÉFÉRENCE`, and was refused. Names were folded byte by byte. They are now folded letter by
letter, by the C library's `C.UTF-8` locale.

**Test.** `test_the_key_column_is_found_in_any_case_of_any_alphabet` in `tests/e2e/transfer/test_import_export.py`.
