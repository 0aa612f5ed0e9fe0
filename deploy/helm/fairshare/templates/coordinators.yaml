{{- $of := dict "root" . "role" "coordinator" }}
{{- $peers := include "fairshare.coordinators" (dict "root" . "names" true) }}
{{- $args := list "--data=/var/lib/fairshare/data/ledger" "--listen=:7700" (printf "--peers=%s" $peers) }}
{{- with .Values.coordinator.publicURL }}
{{- $args = concat $args (list "--public-listen=:7780" (printf "--public-url=%s" .)) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ int .Values.coordinator.replicas }}
  podManagementPolicy: Parallel # A new cluster waits until all of its coordinators have started.
  minReadySeconds: 30 # for one that has restarted to become a voter again, before the next restarts
  selector:
    matchLabels: {{- include "fairshare.labels" $of | nindent 6 }}
  template: {{- include "fairshare.pod" (merge (dict "args" $args) $of) | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinator.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.coordinator.storage }}}
---
# This gives each coordinator its name. They must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "fairshare.labels" $of | nindent 4 }}
  ports:
    - {name: http, port: 7700}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  selector: {{- include "fairshare.labels" $of | nindent 4 }}
  ports:
    - {name: http, port: 7700}
{{- if .Values.coordinator.publicURL }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-public
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  selector: {{- include "fairshare.labels" $of | nindent 4 }}
  ports:
    - {name: http, port: 7780}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- include "fairshare.labels" $of | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "fairshare.labels" $of | nindent 6 }}
