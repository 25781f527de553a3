# frozen_string_literal: true

# Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT.
# With the argument `concern` the recipe is loaded late, as it is from app/controllers/concerns.
require 'logger'
require 'active_record/railtie'
require 'action_controller/railtie'
require 'rack/mock'

# Rails 6 has no load_async. This takes the steps by which later versions run one.
unless defined?(ActiveRecord::FutureResult)
  class ActiveRecord::FutureResult
    #: (Symbol) -> void
    def schedule!(role)
      @thread = Thread.new { ActiveRecord::Base.connected_to(role: role) { execute_or_skip } }
    end

    #: () -> String
    def execute_or_skip
      Item.connection_pool.with_connection do |db|
        db.raw_connection.exec('SELECT name FROM item WHERE id = 1').getvalue(0, 0)
      end
    end

    #: () -> String
    def result = @thread.value
  end
end

AS_CONCERN = ARGV.first == 'concern'
require_relative 'tidemark_token' unless AS_CONCERN

ENV['DATABASE_URL'] = "postgresql:///#{ENV.fetch('PGDATABASE')}"

class Shop < Rails::Application
  config.eager_load = false
  config.secret_key_base = 'test'
  config.logger = Logger.new(nil)
  config.hosts.clear
end

ENV['RAILS_ENV'] = Rails.env = 'production'
Shop.initialize!
require_relative 'tidemark_token'
Shop.routes.draw do
  match '/read', to: 'items#read', via: %i[get post]
  get '/stream', to: 'items#stream'
  get '/layout', to: 'items#layout'
  get '/async', to: 'items#async'
  get '/live', to: 'live#read'
  get '/crowd', to: 'live#crowd'
  get '/again', to: 'items#again'
  post '/write/:ending', to: 'items#write'
end

class Item < ActiveRecord::Base
  self.table_name = 'item'
end

class ItemsController < ActionController::Base
  include TidemarkToken

  class Declined < StandardError; end
  rescue_from(Declined) { redirect_to '/read' }

  #: () -> void
  def read
    render plain: Item.find(1).name
  end

  #: () -> void
  def stream
    headers['Last-Modified'] = Time.now.httpdate
    self.response_body = Enumerator.new { |body| body << Item.find(1).name }
  end

  # Rails renders the layout of a streamed page in a fiber of its own.
  #: () -> void
  def layout
    headers['Last-Modified'] = Time.now.httpdate
    self.response_body = Enumerator.new { |body| body << Fiber.new { Item.find(1).name }.resume }
  end

  #: () -> void
  def async
    items = Item.where(id: 1)
    return render plain: items.load_async.first.name if items.respond_to?(:load_async)

    render plain: ActiveRecord::FutureResult.new.tap { |query| query.schedule!(Item.current_role) }.result
  end

  # Between two loans of a connection, another visitor's request replaces its token.
  #: () -> void
  def again
    pool = Item.connection_pool
    pool.release_connection
    pool.with_connection { |db| db.select_value('SELECT 1') }
    Thread.new { pool.with_connection { |db| db.execute("SELECT tidemark.use_token('')") } }.join
    read
  end

  #: () -> void
  def write
    return write_past_active_record if params[:ending] == 'raw'

    Rack::MockRequest.new(Shop).post('/read') if params[:ending] == 'nested'
    Item.where(id: 1).update_all(name: params[:name])
    case params[:ending]
    when 'rescued' then raise Declined
    when 'failure' then raise 'as the test wants'
    when 'closed' then Item.connection.disconnect!
    when 'broken' then Item.connection.raw_connection.socket_io.shutdown
    end
    cookies[:own] = 'kept'
    redirect_to '/read'
  end

  #: () -> void
  def write_past_active_record
    Item.connection.raw_connection.exec_params('UPDATE item SET name = $1 WHERE id = 1', [params[:name]])
    redirect_to '/read'
  end
end

POOL_SIZE = 5
EVERYONE = Concurrent::CyclicBarrier.new(POOL_SIZE)

class LiveController < ItemsController
  include ActionController::Live

  #: () -> void
  def read = ActiveRecord::Base.connected_to(role: :far) { super }

  #: () -> void
  def crowd
    EVERYONE.wait(30)
    render plain: Item.find(1).name
  end
end

sites = { writing: ENV.fetch('PGPORT'), far: ENV.fetch('FAR_PORT') }
# PgBouncer keeps no prepared statements before its release 1.21.
login = { adapter: 'postgresql', database: ENV['PGDATABASE'], prepared_statements: ENV['POOLED'].blank? }
ActiveRecord::Base.connects_to(database: sites.transform_values { |port| login.merge(port: port) })

# Keeps cookies as a browser does.
class Visitor
  attr_reader :cookies #: Hash[String, String]

  #: () -> void
  def initialize
    @cookies = {}
  end

  #: (Symbol, String, **String) -> Rack::MockResponse
  def ask(role, path, **params)
    header = cookies.map { |pair| pair.join('=') }.join('; ')
    ActiveRecord::Base.connected_to(role: role) do
      Rack::MockRequest.new(Shop).request(params.empty? ? 'GET' : 'POST', path, params: params, 'HTTP_COOKIE' => header)
    end
  end

  #: (Rack::MockResponse) -> Rack::MockResponse
  def receive(response)
    Array(response.headers['Set-Cookie']).flat_map(&:lines).each do |line|
      name, value = line[/[^;\n]*/].split('=', 2)
      raise "a cookie that other pages do not get: #{line}" unless line.match?(%r{; path=/(;|$)})

      line.include?('max-age=0') ? cookies.delete(name) : cookies[name] = value
    end
    response
  end

  #: (String, ?String) -> void
  def expect_far_away(name, path = '/read')
    seen = receive(ask(:far, path)).body
    raise "#{path} gave #{seen} after #{name}" unless seen == name
  end
end

endings = { 'plain' => 302, 'rescued' => 302, 'closed' => 302, 'broken' => 302, 'raw' => 302, 'nested' => 302 }
endings['failure'] = 500 unless AS_CONCERN
endings.each do |ending, status|
  visitor = Visitor.new
  3.times do |n|
    visitor.ask(:far, '/read')
    got = visitor.receive(visitor.ask(:writing, "/write/#{ending}", name: "#{ending} #{n}")).status
    raise "#{ending} gave #{got}" unless got == status

    visitor.expect_far_away("#{ending} #{n}")
  end
  raise "old cookies stay: #{visitor.cookies}" unless visitor.cookies.except('own').size == 1
  raise 'a cookie of the application is lost' if ending == 'plain' && visitor.cookies['own'] != 'kept'
end

5.times do |n|
  visitor = Visitor.new
  late = visitor.ask(:far, '/read')
  visitor.receive(visitor.ask(:writing, '/write/plain', name: "late #{n}"))
  visitor.receive(late)
  visitor.cookies['tidemark_token_forged'] = '999999999999999999'
  visitor.expect_far_away("late #{n}")
end

%w[/stream /layout /live /again /async].product([1, 2, 3]).each do |path, n|
  visitor = Visitor.new
  visitor.ask(:far, path)
  visitor.receive(visitor.ask(:writing, '/write/plain', name: "#{path} #{n}"))
  visitor.expect_far_away("#{path} #{n}", path)
end

3.times do |n|
  Visitor.new.ask(:far, '/read')
  Visitor.new.ask(:writing, '/write/plain', name: "other #{n}")
  seen = Visitor.new.ask(:far, '/read', posted: 'yes').body
  raise "a POST read #{seen} after other #{n}" unless seen == "other #{n}"
end

# A request whose token the cache has no room for fails before its work.
module Refusing
  class << self
    attr_accessor :on #: bool?
  end

  #: (String, *untyped) -> PG::Result
  def exec_params(sql, *) = Refusing.on && sql.include?('set_config') ? exec('SELECT 1 / 0') : super
end
PG::Connection.prepend(Refusing)
Refusing.on = true
begin
  Visitor.new.ask(:writing, '/write/plain', name: 'refused')
ensure
  Refusing.on = false
end
raise 'a write ran without its token' if Visitor.new.ask(:writing, '/read').body == 'refused'

statuses = Array.new(POOL_SIZE) { Thread.new { Visitor.new.ask(:writing, '/crowd').status } }.map(&:value)
raise "live actions at once gave #{statuses}" unless statuses.all?(200)

puts 'passed'
