# preview-hides-change-of-power

Found by an outside test of 0.6.0.

**Showed:** a sale cut a dispatch from 100 to 20 kW, and clearing a band freed a stream from 20 to 120 kW. Neither preview named that order. The preview of `batches` was empty.

**Cause:** only the orders' stated values were compared.

**Fix:** the preview clamps the dispatch under both schedules, by the controller's `Dispatch::limit`, for each quarter that it lasts, and names the first change. While the reserve is unknown it says "May move". Batches have a sentence.

**Test:** `audit/cases/orders/preview_hides_change_of_power.py`.
