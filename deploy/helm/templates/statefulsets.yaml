{{- range $zone, $pods := .Values.zones }}
{{- with $ }}
{{- $name := .Values.name }}
{{- $port := int .Values.port }}
{{- /* A new pod has a new address, so names are not cached for long. */}}
{{- $names := "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1" }}
{{- /* Kubernetes would refuse this change, but only after the rest of the upgrade had been applied. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-%s" $name $zone) }}
{{- $claim := (first .spec.volumeClaimTemplates).spec }}
{{- $storage := dig "annotations" "payledger.org/storage" $claim.resources.requests.storage .metadata }}
{{- if or (ne $storage $.Values.storage) (ne ($claim.storageClassName | default "") $.Values.storageClassName) }}
{{- fail (printf "A StatefulSet's storage cannot change. Resize the claims, run `kubectl delete statefulsets -l app.kubernetes.io/instance=%s --cascade=orphan`, which leaves the pods running, and upgrade again." $name) }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $zone }}
  labels: {{- include "payledger.labels" . | nindent 4 }}
  # The API server rewrites the claim's size in its own units.
  annotations: {payledger.org/storage: {{ .Values.storage | quote }}}
spec:
  replicas: {{ $pods }}
  serviceName: {{ $name }}
  # No shard serves until all its first nodes run.
  podManagementPolicy: Parallel
  # Each StatefulSet would roll by itself, so a bad image would reach every zone. The guide restarts them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "payledger.labels" . | nindent 6 }}
      payledger.org/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "payledger.labels" . | nindent 8 }}
        payledger.org/zone: {{ $zone | quote }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- $machines := deepCopy .Values.nodeSelector }}
      {{- with .Values.topologyKey }}{{ $_ := set $machines . $zone }}{{ end }}
      nodeSelector: {{ toJson $machines }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      automountServiceAccountToken: false
      # A Service named payledger-api would otherwise fill the environment with PAYLEDGER_API_ variables.
      enableServiceLinks: false
      # The wait for `can-stop`, and then a minute for the stop itself.
      terminationGracePeriodSeconds: {{ add .Values.stopWaitSeconds 60 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ .Values.image | quote }}
          args:
            - node
            - --dir=/var/lib/payledger
            - --settings=/etc/payledger/settings
            - --secrets=/etc/payledger/secrets
            - --pod=$(POD_NAME).{{ $name }}.{{ .Release.Namespace }}.svc:{{ $port }}@{{ $zone }}
            - "--listen={{ .Values.listen }}"
            - "--live={{ .Values.listen }}:{{ add $port 2 }}"
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: PAYLEDGER_CLUSTER, value: /etc/payledger/secrets/cluster.json}
            - name: PAYLEDGER_JAVA_OPTS
              value: {{ printf "-XX:ActiveProcessorCount=%d %s %s" (int .Values.cores) $names .Values.javaOptions | trim | quote }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: https, containerPort: {{ $port }}}
            - {name: peer, containerPort: {{ add $port 1 }}}
            - {name: live, containerPort: {{ add $port 2 }}}
          livenessProbe:
            httpGet: {path: /live, port: live}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
            # A node that is stuck gains nothing from waiting for `can-stop`.
            terminationGracePeriodSeconds: 30
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            preStop:
              exec:
                # The pod is stopped however this ends, so it is repeated after any failure. It leaves out `javaOptions`,
                # which may open a port or take the node's memory. A node that has held no replica need not wait.
                command:
                  - timeout
                  - "{{ int .Values.stopWaitSeconds }}"
                  - bash
                  - -c
                  - >-
                    export PAYLEDGER_JAVA_OPTS='-Xmx128m {{ $names }}';
                    until [ ! -d /var/lib/payledger/data/stores ] ||
                    payledger cluster can-stop --wait --node-dir=/var/lib/payledger; do sleep 1; done
          resources:
            requests: {cpu: {{ .Values.cores }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/payledger}
            - {name: settings, mountPath: /etc/payledger/settings, readOnly: true}
            - {name: secrets, mountPath: /etc/payledger/secrets, readOnly: true}
            - {name: proof, mountPath: /dev/shm, subPath: payledger}
            - {name: tmp, mountPath: /tmp}
            {{- range .Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: settings, configMap: {name: {{ $name }}}}
        - name: secrets
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ $name }}}
              - secret: {name: {{ .Values.tlsSecret | default (printf "%s-tls" $name) }}}
              - secret: {name: {{ $name }}-founding, optional: true}
        {{- if .Values.proofOnHost }}
        - {name: proof, hostPath: {path: /dev/shm, type: Directory}}
        {{- else }}
        - {name: proof, emptyDir: {medium: Memory}}
        {{- end }}
        - {name: tmp, emptyDir: {}}
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage }}}
{{- end }}
{{- end }}
