# A MinIO with two drives was told to give up its parity

State: fixed

A model-made test found it. The refusal of parity on half of the drives advised one drive less of it. For two drives that is `EC:0`, where the loss of either drive loses every object.
It now advises three drives or more.

**Test.** `test_two_drives_are_not_told_to_give_up_their_parity`.
