-- Turns single webhook requests into lines of POST /v1/stream. Each of HAProxy's threads has its own streams.
-- It retries nothing: a notification with no answer gets 503, and its sender sends it again.

local STREAMS = 3
local PACKET_MS = 4
local POLL_MS = 2
local LONGEST_SLEEP_MS = 50
local PATIENCE_MS = 4000
local IDLE_SECONDS = 240
local UNAVAILABLE = { status = 503, body = '{"code":"unavailable","detail":"no node answered","retryable":true}' }
local JSON = { ['content-type'] = { 'application/json' } }
local PROBLEM = { ['content-type'] = { 'application/problem+json' } }

local streams = {}
local last_id = 0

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

-- A script of HAProxy 2.6 cannot be woken, and each look for its answer costs. So it first sleeps for as long as five
-- answers in six take, which it learns by trying.
local function await(stream, call)
  local waited_ms = math.floor(stream.usual_ms)
  core.msleep(waited_ms)
  stream.usual_ms = math.max(POLL_MS, math.min(LONGEST_SLEEP_MS, stream.usual_ms * (call.status and 0.999 or 1.005)))
  while not (call.status or call.lost) and waited_ms < PATIENCE_MS do
    local more_ms = math.max(POLL_MS, waited_ms // 4)
    core.msleep(more_ms)
    waited_ms = waited_ms + more_ms
  end
end

local function ask(fields)
  local stream = least_busy()
  if not stream then return UNAVAILABLE end
  last_id = last_id + 1
  local id, call = last_id, {}
  stream.waiting[id], stream.load = call, stream.load + 1
  table.insert(stream.unsent, '{"id":' .. id .. ',' .. fields .. '\n')
  await(stream, call)
  stream.waiting[id], stream.load = nil, stream.load - 1
  return call.status and call or UNAVAILABLE
end

core.register_action('stream', { 'http-req' }, function(txn)
  local answer = ask(txn:get_var('req.line'))
  txn:done({ status = answer.status, headers = answer.status < 400 and JSON or PROBLEM, body = answer.body })
end)

for i = 1, STREAMS do
  local stream = { unsent = {}, waiting = {}, load = 0, usual_ms = POLL_MS }
  streams[i] = stream
  core.register_task(function() keep_open(stream) end)
  core.register_task(function() write_packets(stream) end)
end
