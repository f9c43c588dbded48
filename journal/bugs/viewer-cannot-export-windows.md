# viewer-cannot-export-windows

Found by a tester of the clients and connectors.

**Shows:** with a viewer's token, `export windows --by region` and `report` exit 2: "exact windows can show a household". `export commands` works.

**Breaks** `docs/operate/operating.md`: a viewer may "read the regions' windows". `docs/integrate/export.md` runs "anywhere with a token", and asks an analyst's only for readings.

**Cause:** `Client::fetch` (`crates/api/src/client.rs`) accepts postcard or JSON. `Sight::allowing` (`crates/aggregator/src/http/sight.rs`) refuses a viewer who accepts postcard, instead of answering in JSON.
Exported files have no column for `rounded_to_w`, so a fix must also say that their figures are rounded.

**Test:** `audit/cases/answers/viewer_cannot_export_windows.py`.

**Fix:** a viewer is answered in JSON. The regions' windows and the report's table have a last column `rounded_to_w`, and the page says so too. Rounded figures give no response times, and `export products` refuses them.
