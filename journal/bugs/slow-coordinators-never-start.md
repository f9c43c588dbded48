# Starved coordinators kept each other from starting

Fixed. On a machine with a load average of 170, three of five new clusters had not formed after 90 s. Each coordinator logged that too few others answered, although all three ran.

## Cause

A starting coordinator asked the others for their log's status every 25 ms, whether or not its last question was answered. Each question was repeated every 50 ms, for 400 ms.
So once answers took 400 ms, each coordinator got 320 questions a second from each other one, in place of 40. Answers that came after their question had ended were thrown away.
The slower a coordinator was, the more it had to do, and the less of that counted.

I read this from the logs and the code. The starved start itself was not reproduced, so other causes may have added to it.

## Fix

A coordinator has one open question for each other one. A slow one now gets 20 a second. The test demands that no question is asked while an earlier one is still being repeated.
