{{- if ne .Values.namespace .Release.Namespace }}
{{- fail (printf "The nodes' addresses are in the namespace %s, so install the chart there." .Values.namespace) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Values.name }}
  labels: {{- include "payledger.labels" . | nindent 4 }}
data:
  settings.json: {{ dict "tuning" .Values.tuning | toJson | quote }}
  # The first pods serve only once this Secret is gone.
  founding-secret: {{ .Values.name }}-founding
  pods.json: {{ dict "found_until" .Values.foundUntil "keep_number" .Values.keepNumber | toJson | quote }}
