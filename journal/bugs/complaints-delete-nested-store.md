# A leader deleted a store that was nested under its complaints

State: fixed

Cost: none

The independent review of disks left it as a lead. Any name under `complaints/` that did not parse was given the date 0,
and deleted as out of date. Only a name that a complaint could have is now read or deleted.

`Succession.DeletesNothingButComplaints` shows it.
