{{- define "payledger.labels" -}}
app.kubernetes.io/name: payledger
app.kubernetes.io/instance: {{ .Values.name | quote }}
{{- end }}
