{{- if not (has (int .Values.coordinator.replicas) (list 1 3 5)) }}
{{- fail "coordinator.replicas must be 1, 3 or 5" }}
{{- end }}
{{- if or .Values.storeClaim (and .Values.store (not (hasPrefix "s3://" .Values.store))) }}
{{- if not (and .Values.storeClaim (regexMatch "^file:///var/lib/fairshare/store(/|$)" .Values.store)) }}
{{- fail "store must be s3://..., or else file:///var/lib/fairshare/store with a storeClaim; any other folder would end with its pod" }}
{{- end }}
{{- end }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" .Release.Name) }}
{{- fail "the release's name must begin with a letter, and have at most 40 letters, digits and hyphens, so that its pods' names are valid" }}
{{- end }}
