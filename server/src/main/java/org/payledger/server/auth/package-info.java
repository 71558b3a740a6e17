/** Who may call: API keys for clients, and Standard Webhooks signatures for processors. */
package org.payledger.server.auth;
