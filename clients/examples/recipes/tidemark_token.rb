# frozen_string_literal: true

require 'active_support/core_ext/numeric/time'

# Carries each visitor's token in a cookie. Require it in config/application.rb, after Rails.
# A controller may include it instead, but then other middleware and error pages go without.
module TidemarkToken
  extend ActiveSupport::Concern

  # Each token has a cookie of its own, so that a slower response cannot replace a newer one.
  PREFIX = 'tidemark_token'

  # After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm.
  LIFETIME = 10.seconds

  # A response's headers have a limit, and the other cookies soon expire.
  MAX_DELETED = 16

  included { use Middleware }

  # Reads the cookies before a request, and replaces them after it.
  class Middleware
    #: (_RackApp) -> void
    def initialize(app)
      @app = app
    end

    #: (Hash[String, untyped]) -> [Integer, Hash[String, untyped], untyped]
    def call(env)
      return @app.call(env) if Carrier.current

      given = Rack::Request.new(env).cookies.select { |name, _| name.start_with?(PREFIX) }
      first = given.values.map { |value| verifier.verified(value.to_s.scrub).to_i }.max.to_i
      carrier = Carrier.new(first)
      status, headers, body = carrier.carry { @app.call(env) }
      replace_cookies(given.keys, carrier.token, headers) if carrier.token > first
      [status, headers, body]
    end

    private

    #: (Array[String], Integer, Hash[String, untyped]) -> void
    def replace_cookies(given, token, headers)
      name = "#{PREFIX}_#{token}"
      value = verifier.generate(token.to_s, expires_in: LIFETIME)
      Rack::Utils.set_cookie_header!(
        headers, name, { value: value, path: '/', max_age: LIFETIME.to_i, httponly: true, same_site: :lax }
      )
      (given - [name]).first(MAX_DELETED).each do |old|
        Rack::Utils.set_cookie_header!(headers, old, { value: '', path: '/', max_age: 0 })
      end
    end

    #: () -> ActiveSupport::MessageVerifier
    def verifier = Rails.application.message_verifier(PREFIX)
  end

  # Hands one request's token to each connection that it uses, and notes what they see.
  class Carrier
    attr_reader :token #: Integer

    # ActionController::Live copies this kind of variable to its own thread.
    #: () -> Carrier?
    def self.current = Thread.current[:tidemark_token]

    #: (Integer) -> void
    def initialize(token)
      @token = token
      @logins = {}.compare_by_identity
    end

    #: [T] () { () -> T } -> T
    def carry
      Thread.current[:tidemark_token] = self
      connect
      yield
    ensure
      Thread.current[:tidemark_token] = nil
      # A statement may have gone round Active Record, as COPY does.
      @own_driver&.then { |driver| note_token(driver) unless driver.finished? }
    end

    # A streamed body is read after the action has returned, on the thread's connection.
    #: () -> void
    def connect
      adapter = ActiveRecord::Base.connection
      adapter.execute('SHOW tidemark.token')
      Statements.with_driver({ connection: adapter }) { |driver| hand_over(@own_driver = driver) }
    rescue ActiveRecord::ActiveRecordError, PG::Error
      # If the request needs the database, its own statement will report this.
    end

    #: (PG::Connection) -> void
    def hand_over(driver)
      return if @logins[driver] == driver.backend_pid

      driver.exec_params('SELECT tidemark.use_token($1)', [token.to_s])
      @logins[driver] = driver.backend_pid
    rescue PG::Error
      # The connection is lost, which the application's own statement will find and report.
    end

    # Asking with a statement could fail, and so turn a saved write into an error.
    #: (PG::Connection) -> void
    def note_token(driver)
      @token = [token, driver.parameter_status('tidemark.token').to_i].max if @logins.key?(driver)
    end
  end

  # Hears of each of Active Record's statements before and after it runs.
  module Statements
    #: (String, String, Hash[Symbol, untyped]) -> void
    def self.start(_name, _id, payload) = with_driver(payload) { |driver| Carrier.current.hand_over(driver) }

    #: (String, String, Hash[Symbol, untyped]) -> void
    def self.finish(_name, _id, payload) = with_driver(payload) { |driver| Carrier.current.note_token(driver) }

    #: (Hash[Symbol, untyped]) { (PG::Connection) -> void } -> void
    def self.with_driver(payload)
      adapter = payload[:connection]
      return unless Carrier.current && adapter&.pool.equal?(ActiveRecord::Base.connection_pool)

      # The method raw_connection would begin the transactions that Active Record has put off.
      driver = adapter.instance_variable_get(:@raw_connection) || adapter.instance_variable_get(:@connection)
      yield driver if driver && !driver.finished?
    end

    ActiveSupport::Notifications.subscribe('sql.active_record', self)
  end

  # Puts the middleware outside those that make error pages, or that use the database themselves.
  class Railtie < Rails::Railtie
    initializer('tidemark_token') { |app| app.middleware.insert_before ActionDispatch::ShowExceptions, Middleware }
  end
end
