# whole-day-books-one-quarter

Found by an outside test of 0.6.0.

**Showed:** three rows such as `0,FCR-N,2027-01-12,0.004`, without `until`, gave exit 0 and booked 0.75 of 72 hours.

**Cause:** a bare date was always midnight, since some spreadsheets leave that time out. A bare `until` likewise left its day out, without a word.

**Fix:** a region's rows of one product are refused if none has a time of day, unless one starts on the day on which another ends.

**Cost:** a lone row from one bare date to another is refused too, since its last day may be meant or not.

**Test:** `audit/cases/guards/whole_day_books_one_quarter.py`.
