{{/* Each of these takes a dict with root, which is the chart's own context, and role. */}}

{{- define "fairshare.labels" -}}
app.kubernetes.io/name: fairshare
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The coordinators' addresses. With names, as --peers wants them. */}}
{{- define "fairshare.coordinators" -}}
{{- $set := printf "%s-coordinator" .root.Release.Name -}}
{{- range $i := until (int .root.Values.coordinator.replicas) -}}
{{ if $i }},{{ end }}{{ if $.names }}{{ $set }}-{{ $i }}={{ end }}{{ $set }}-{{ $i }}.{{ $set }}.{{ $.root.Release.Namespace }}.svc:7700
{{- end -}}
{{- end }}

{{/* The pod of a role. It also takes args, which are that role's own. */}}
{{- define "fairshare.pod" -}}
{{- $all := .root.Values -}}
{{- $own := get $all .role -}}
metadata:
  labels: {{- include "fairshare.labels" . | nindent 4 }}
spec:
  {{- with $own.serviceAccountName }}
  serviceAccountName: {{ quote . }}
  {{- end }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $all.imagePullSecrets }}
  nodeSelector: {{ toJson $own.nodeSelector }}
  tolerations: {{ toJson $own.tolerations }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "fairshare.labels" . | nindent 10 }}
  terminationGracePeriodSeconds: 30 # A worker takes up to 15 s to hand its crawls over.
  {{- if eq .role "renderer" }}
  hostUsers: false
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
  containers:
    - name: {{ .role }}
      image: {{ required "set image to your build of deploy/container/Dockerfile" $all.image | quote }}
      args:
        - {{ .role }}
        - --name=$(POD_NAME)
        - {{ printf "--store=%s" (required "set store to the store's URL" $all.store) | quote }}
        - --log-json
        {{- range concat .args $own.args }}
        - {{ quote . }}
        {{- end }}
      env:
        - name: POD_NAME
          valueFrom: {fieldRef: {fieldPath: metadata.name}}
        - name: NODE_NAME
          valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
        - name: FAIRSHARE_TOKEN
          valueFrom:
            secretKeyRef:
              name: {{ required "set secretName to a Secret with the keys secret and worker-token" $all.secretName | quote }}
              key: {{ eq .role "coordinator" | ternary "secret" "worker-token" }}
        {{- range $own.env }}
        - {{ toJson . }}
        {{- end }}
      {{- with $own.storeSecretName }}
      envFrom:
        - secretRef: {name: {{ quote . }}}
      {{- end }}
      ports:
        - {name: http, containerPort: 7700}
      readinessProbe:
        httpGet: {path: /healthz, port: http}
        periodSeconds: 5
        timeoutSeconds: 5
      # A node that waits for the others, or for the store, is not ready. But a restart would not help it, so this asks less.
      livenessProbe:
        tcpSocket: {port: http}
        periodSeconds: 10
        timeoutSeconds: 5
        failureThreshold: 30
      resources: {{ toJson $own.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
        {{- if eq .role "renderer" }}
        # The renderer contains its browsers in namespaces of their own, which the defaults forbid. See docs/browser.md.
        procMount: Unmasked
        seccompProfile: {type: Unconfined}
        appArmorProfile: {type: Unconfined}
        {{- else }}
        seccompProfile: {type: RuntimeDefault}
        {{- end }}
      volumeMounts:
        - {name: tmp, mountPath: /tmp}
        {{- if ne .role "renderer" }}
        - {name: data, mountPath: /var/lib/fairshare/data}
        {{- end }}
        {{- if $all.storeClaim }}
        - {name: store, mountPath: /var/lib/fairshare/store, readOnly: {{ eq .role "renderer" }}}
        {{- end }}
  volumes:
    - {name: tmp, emptyDir: {}}
    {{- if eq .role "worker" }}
    - {name: data, emptyDir: {}}
    {{- end }}
    {{- with $all.storeClaim }}
    - {name: store, persistentVolumeClaim: {claimName: {{ quote . }}}}
    {{- end }}
{{- end }}
