# retry-gets-another-refusal

**Fixed.** Found by a tester of 0.5.1, in a record of clients' requests.

**Showed:** a dispatch got 412, since a later one had overtaken it. After an emergency stop, its retry got 409.

**Cause:** the log doesn't remember a 412, since a late order stays late. But an aggregator that objects to an order sent only its objection, so the coordinators never saw that the order was late. Any objection did that: a stop, a smaller reserve, or an implausible limit.

**Fix:** the objection comes with the order, and the coordinators judge lateness first, as the entry is applied. That needs format 6.

**Not chosen:** remembering each 412. The Rust client learns the time from a 412 and repeats the key, so every order would cost another entry, and the key could no longer pass.

**What remains:** a retry's status is the first one's, and its words may name a newer cause.

**Tests:** the case `retry-gets-another-refusal`, and `an_objection_does_not_replace_the_refusal_of_a_late_order`.
