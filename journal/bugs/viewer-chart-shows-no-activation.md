# viewer-chart-shows-no-activation

**Fixed. Found by** a tester of the clients and connectors. A regression from the fix of [viewer-reads-reserve-from-activation](viewer-reads-reserve-from-activation.md): 0.5.0 passes the case.

**Shown.** A dispatch has the devices at 50%. A viewer's console charts an activation of 0%.

**Promise.** `docs/operate/operating.md` withholds that activation from a viewer. A figure that is unknown must not show as 0.

**Cause.** The API gives null, and `Timeline.series` in `timeline.js` adds that up as 0. So it also lowers the mean of a fleet in which any region has a dispatch or a product.

**Fix.** The chart says that it is withheld. So does the tile of the newest order, which said "no order".

**Test.** The case of this name, which is wrong on the build before.
