# keeps-old-rating

**Found by** a tester of the agent, in 0.5.0.

**Shown.** `WChaMax` rose from 2,000 to 6,000 W, and the battery drew three times its order.

**Cause.** Ratings, the class and the choice of model were worked out once for each connection.

**Fix.** The map keeps each model as last read, and all three follow from that whenever they are needed. One model is read again every 2 s, and the base of a percentage before each write.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** One more request every 2 s, and one before each write of a cap.
