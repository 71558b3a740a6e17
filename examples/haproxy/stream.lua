-- Turns single webhook requests into lines of POST /v1/stream. Each of HAProxy's threads has its own streams.
-- It retries nothing: a notification with no answer gets 503, and its sender sends it again.

local STREAMS = 3
local PACKET_MS = 2
local POLL_MS = 4
local PATIENCE_MS = 4000
local IDLE_SECONDS = 240
local SIGNATURE_HEADERS = { 'webhook-id', 'webhook-timestamp', 'webhook-signature', 'stripe-signature' }
local UNAVAILABLE = { status = 503, body = '{"code":"unavailable","detail":"no node answered","retryable":true}' }
local NOT_TEXT = { status = 400, body = '{"code":"invalid_request","detail":"the body is not UTF-8","retryable":false}' }

local ESCAPES = { ['"'] = '\\"', ['\\'] = '\\\\' }
for code = 0, 31 do ESCAPES[string.char(code)] = ('\\u%04x'):format(code) end

local streams = {}
local last_id = 0

local function quote(text)
  return '"' .. text:gsub('[%c"\\]', ESCAPES) .. '"'
end

local function now_ms()
  local now = core.now()
  return now.sec * 1000 + now.usec // 1000
end

-- Reads answers until the stream ends. A chunk may end in the middle of a line.
local function read_answers(stream, socket)
  local text = ''
  while true do
    local size = tonumber(socket:receive('*l') or '', 16)
    local chunk = size and size > 0 and socket:receive(size + 2)
    if not chunk then return end
    text = text .. chunk:sub(1, size)
    local rest = 1
    for line, after in text:gmatch('([^\n]*)\n()') do
      local id, status, body = line:match('^{"id":(%d+),"status":(%d+),"replayed":%a+,"body":(.*)}$')
      local call = id and stream.waiting[tonumber(id)]
      if call then call.status, call.body = tonumber(status), body end
      rest = after
    end
    text = text:sub(rest)
  end
end

local function open(socket)
  socket:settimeout(IDLE_SECONDS)
  if not socket:connect(os.getenv('STREAMS')) then return false end
  socket:send('POST /v1/stream HTTP/1.1\r\nHost: payledger\r\nTransfer-Encoding: chunked\r\nAuthorization: Bearer '
    .. os.getenv('PAYLEDGER_API_KEY') .. '\r\n\r\n')
  local status = socket:receive('*l')
  repeat local header = socket:receive('*l') until not header or header == ''
  return status and status:match('^HTTP/1.1 200')
end

local function keep_open(stream)
  while true do
    local socket = core.tcp()
    if open(socket) then
      stream.socket = socket
      read_answers(stream, socket)
    end
    stream.socket, stream.unsent = nil, {}
    socket:close()
    for _, call in pairs(stream.waiting) do call.lost = true end
    core.msleep(200)
  end
end

local function write_packets(stream)
  while true do
    core.msleep(PACKET_MS)
    if stream.socket and #stream.unsent > 0 then
      local packet = table.concat(stream.unsent)
      stream.unsent = {}
      stream.socket:send(('%x\r\n%s\r\n'):format(#packet, packet))
    end
  end
end

local function least_busy()
  local best
  for _, stream in ipairs(streams) do
    if stream.socket and (not best or stream.load < best.load) then best = stream end
  end
  return best
end

-- Returns the answer, or nil. A script of HAProxy 2.6 cannot be woken, so it looks for its answer at intervals.
local function ask(path, headers, body)
  local stream = least_busy()
  if not stream then return nil end
  last_id = last_id + 1
  local id, call, deadline = last_id, {}, now_ms() + PATIENCE_MS
  stream.waiting[id], stream.load = call, stream.load + 1
  table.insert(stream.unsent, ('{"id":%d,"path":%s,"headers":{%s},"body":%s}\n'):format(id, quote(path), headers, body))
  repeat core.msleep(POLL_MS) until call.status or call.lost or now_ms() > deadline
  stream.waiting[id], stream.load = nil, stream.load - 1
  return call.status and call
end

core.register_service('stream', 'http', function(request)
  local headers = {}
  for _, name in ipairs(SIGNATURE_HEADERS) do
    -- HAProxy gives a list of a header's values, from 0.
    local values = request.headers[name]
    if values then table.insert(headers, quote(name) .. ':' .. quote(values[0])) end
  end
  local body = request:receive()
  local answer = utf8.len(body) and (ask(request.path, table.concat(headers, ','), quote(body)) or UNAVAILABLE) or NOT_TEXT
  request:set_status(answer.status)
  request:add_header('content-type', answer.status < 400 and 'application/json' or 'application/problem+json')
  request:add_header('content-length', #answer.body)
  request:start_response()
  request:send(answer.body)
end)

for i = 1, STREAMS do
  local stream = { unsent = {}, waiting = {}, load = 0 }
  streams[i] = stream
  core.register_task(function() keep_open(stream) end)
  core.register_task(function() write_packets(stream) end)
end
