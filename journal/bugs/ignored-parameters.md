# ignored-parameters

**Found by** a review of the guards, in 0.3.0.

**Showed:** `resume?region=1` resumed every region, and `?dry_run=true` was carried out.

**Cause:** only handlers with a query type checked their parameters.

**Fix:** one layer holds every request against the OpenAPI document (`http/strict.rs`). It refuses unknown and repeated parameters, a
`force` that is no boolean, and a body where none is taken, but for `null` and `{}`.

**Tests:** `no_operation_ignores_a_parameter_or_a_body` tries every operation. It was not run against the old code; the case was right
afterwards.

**Cost:** programs that sent such parameters get 400.
