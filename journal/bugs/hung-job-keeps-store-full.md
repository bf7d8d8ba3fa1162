# A store with room stayed full while a job hung

State: fixed

Cost: a job that shows no progress for 20 s in a full store may lose its room and start again. The wait doubles each time.

The simulator found it, in seed 122090070 at commit 4b34c71. The store was full for 1.4 s, and writes got `FULL` for 172 s.

A leader measures the room only between jobs, since measuring takes all the room that there is. The first leader's flush
hung in an upload, so it never measured. The second leader's measurement met one failed request, which counted as "no
room". It then began a flush, which hung too.

A measurement that an error cuts short is now tried three times. A leader also measures beside a job that has read and
stored nothing for 20 s, and gives the job its room back if the store is still full.

The two `RoomAgain` scenarios show it.
