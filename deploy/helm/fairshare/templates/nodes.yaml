{{- $joining := list (printf "--join=%s" (include "fairshare.coordinators" (dict "root" .))) "--health-listen=:7700" }}
{{- $contact := required "set contact to the address of your page for site owners" .Values.contact }}
{{- $fetching := list "--data=/var/lib/fairshare/data/cache" "--rack=$(NODE_NAME)" (printf "--contact=%s" $contact) }}
{{- range $role, $args := dict "worker" (concat $joining $fetching) "renderer" $joining }}
{{- $of := dict "root" $ "role" $role "args" $args }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  replicas: {{ int (get $.Values $role).replicas }}
  selector:
    matchLabels: {{- include "fairshare.labels" $of | nindent 6 }}
  template: {{- include "fairshare.pod" $of | nindent 4 }}
{{- end }}
