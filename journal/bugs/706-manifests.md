# 706. A film's manifest kills a worker, or holds its workspaces

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** a gigabyte, or minutes, for a few KB.

**Cause.** Attributes were counted once made, templates by their output, and a tenant could hold all workspaces.

**Fix.** Tags are bounded as they are read, templates count by their input, and a tenant leaves one workspace of a pool.

**Cost.** A tenant has one heavy workspace less, if there are several.

**Test.** `TestATagsAttributesAreBoundedBeforeTheyAreMade` in `internal/web/film`, and `TestNoTenantHoldsAllOfAPool`.
